# Controllers lost their quorum, or did not regain it

Found by independent tests of the recovery, the libraries and the reports, by models.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `library_wrong_controller_name_destroys_quorum` | A rejoin removed the named member although it ran. | The applicant must be the process at that name's address. | `TestProcessWithACopiedNameEvictsNoController` |
| `library_removed_controller_never_rejoins` | The member was removed, and its read-only disk could not record that. | The peers say at each start whether its ID is removed. | `TestControllerWhoseRejoinWasInterruptedRejoinsAgain` |
| `reports_status_healthy_before_controller_votes` | A new learner takes itself for a voter until it has applied its own addition. | It votes only once etcd is ready. | `TestLearnerThatHasAppliedNothingDoesNotReportAVote` |
| `recovery_old_controller_blocks_upgraded_majority` | Each upgraded controller exited on one refusal, before it opened its port. | It exits only if the refusals leave it no majority. | `TestOneIncompatiblePeerOfTwoDoesNotEndAController` |
| `library_space_alarm_of_down_controller_blocks_changes` | Each member cleared only its own alarm. | The leader clears all, once it has room. | `TestLeaderClearsTheSpaceAlarmOfAControllerThatIsDown` |
| `library_failed_accept_disables_peer_port` | etcd's TLS listener stops at its first error. | The standard listener. | `TestPeerListenerOutlastsAFailedAccept` |
| `reports_dropped_connections_end_controller_quorum` | The reader of a Raft stream has no timeout. | `TCP_USER_TIMEOUT` fails the writer after 5 s, and Raft then uses new connections. | `TestPeerConnectionTimesOutWithoutAcknowledgements` |
| `reports_controller_peers_use_https_proxy` | etcd's transport reads the proxy variables. | A controller sets `NO_PROXY`, and logs each peer's error. | `TestControllerUsesNoProxy` |
| `recovery_leftover_restore_flag_blocks_rejoin` | The file was loaded before the peers were asked. A leftover `--sole-survivor` waited for both peers. | Neither has an effect while a peer has state. | `TestLeftoverOptionsDoNotBlockAStart` |

By reading, a second rejoin deleted `etcd.unusable`, the only earlier copy. It now discards the unfinished directory instead.

**Cost.** An upgraded controller raises its directory's format while one peer of release 0.1.0 runs and the other is down.
