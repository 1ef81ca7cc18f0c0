# Where the time goes with gateways on their own machines

Status: record

**The question for the cluster:** [the last run](time-at-full-size-with-homes.md) failed at 25,000 op/s, on saturated generators that also hosted the homes. Was that the benchmark or the store? One machine cannot hold these clients' connections.
