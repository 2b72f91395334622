# A tenant saw players who joined during its assignment

**Found by** a model tester. At 200 joins per second and 45,000 servers, the next tenant listed 10 to 21 of the previous tenant's sessions.

**Cause.** `former_flows` lacks the sessions that start between the scan and the assignment.

**Fix and cost.** A session outside `former_flows` must also have been established or refreshed after the second of the assignment. A player who joins in that second appears only after a refresh.
