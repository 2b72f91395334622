# The waits in a restart and an upgrade

## The question for separate machines
How long do the restart of a site, a cold tracker and a rolling upgrade take with 3 trackers and 16 filters, before and after these
changes? One machine cannot answer that: its loopback has no limit per donor, its nodes share one disk, and 19 loading nodes need
more than its cores. The smallest cluster with the site's 16 transfers over three links has 19 machines.
