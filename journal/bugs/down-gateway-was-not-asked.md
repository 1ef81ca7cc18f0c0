# A gateway that was cut off from the controllers was not asked

Found by an independent test with a recorded check, by a model. It is a gap in [the question to all gateways](../gateways-ask-each-other.md).

**How it showed.** `record_gateway_cut_from_controllers_is_not_asked`: a repetition replaced a save that followed its first attempt at that gateway, and ffmpeg's last frame was lost in 10 of 20 runs.

**Cause.** The question skipped each gateway that the map showed as down. That only says that the controllers do not hear it.

**Fix.** Each gateway that is not removed is asked.

**Test.** `TestRepetitionAsksAGatewayThatIsMarkedDown`.

**Cost.** A dead gateway fails at once. One that is down and hangs delays each question by up to 250 ms, until its connection fails. One that is down and needs longer to answer is still missed.
