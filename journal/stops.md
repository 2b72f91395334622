# One rule for stops

## The problem

Four modules decided whether a node may stop: the primary, the node's memory of an earlier refusal, its HTTP check without a primary,
and `seawall upgrade`. They disagreed, and 20 bug files concern them. Two faults remained:

- The primary required only the insert quorum, so with a voter and exactly half of the filters stopped, the rules froze.
- It granted every stop while that quorum was already lost. A stop that began during another node's restart therefore made a short
  fault permanent. The first fix remembered a refusal by searching its message for a phrase, which covered only retried stops.

## Options

| Option | Result |
|---|---|
| Record each grant in the log | Rejected: these grants were deliberate, not lost, and commit 6a3d1eb refuses unknown record kinds |
| Require the activation quorum, but not of a node that is not current | Rejected: a refused stop is retried four times a second, and every node is briefly not current after a view change |
| Require it of every process that has ever been current | Chosen. A node that is stuck in its start can still be restarted. |
| Leave stops without a primary unchecked for the quorum | Rejected: 3 s without a primary would grant what the primary had refused |
| Refuse all stops without a primary | Rejected: a site whose voters are down could not restart a filter |
| Apply the same rule there, and count a silent voter if the log lists it as a member | Chosen. The log records who left and who was lost, so nothing is remembered or inferred. |
| Require the quorum for drains too | Rejected: a drained process still stores rules and sessions, and `cluster remove` must work beside a dead voter |

## The choice

`check_stop` in `replication/model/stop_decision.h` is a pure function of the leaving node and the remaining ones. The primary fills
those from summaries, a node without a primary from typed statuses, and `upgrade --force` uses it to select the weakest override.
`upgrade` asks for its drain to be checked as a stop, so a refusal is an error before the restart instead of a timeout after it.

The cost: with one of two filters dead, a voter's stop waits or needs force. With 16 filters, that takes eight dead ones.

Killing a drained node remains a crash. With a voter missing, it can leave too few filters, as any crash can.
