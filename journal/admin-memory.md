# The admin API's memory

**Problem.** 64 concurrent `GET /v1/rules/servers` with 45,000 servers raised a tracker from 180 MiB to 1,971 MiB. Only request bodies had a budget.

| Option | Result |
|---|---|
| Stream every reply | Fixes lists: 32 concurrent lists take 11 MiB. It does not help a dry run, which needs two compiled sets. |
| A few threads for all large requests | Not built: a history scan of a minute would delay a push |
| Each large step reserves its estimated peak from one budget | Chosen, with streams for the lists |

A request holds nothing while it waits, so there is no deadlock. The queue is not first-in, first-out, because one stalled client would
then delay every later request.

**A wrong guess:** that the budget alone bounds the resident memory. After 60 concurrent dry runs the node stayed at 992 MiB. Each connection's
thread has its own arena, and a few blocks in glibc's fast bins kept each arena from shrinking. `malloc_trim` would lock the control threads' arenas.
Without fast bins it stayed at 728 MiB, with a peak of 867 MiB instead of 1,080 (one run each). Returning each body's pages with `madvise` gave 623 MiB,
which did not justify the code. The rest is free memory that later requests reuse. Running the large steps on a few long-lived threads should remove it.
