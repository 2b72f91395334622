# Mirroring a panel

A sync that removes what the panel's list lacks turns every fault of that list into closed ports for paying customers.

| Question | Choice | Rejected |
|---|---|---|
| Which servers may it change? | Those whose names end in the panel's name, by default its host | All others, as `import --remove-others` does: a second panel, or one hand-made server, would be deleted. A fixed default prefix has the same fault with two panels. |
| When is a server gone? | When a query for that one server returns an empty page | When the pages lack it. They are offsets into a live table, so a deletion during the run hides a server of the next page, and a creation keeps the total equal. Repeating the run until the total is stable would rarely end: 45,000 servers take 450 requests at 256 per minute. |
| What names a server and its tenant? | The identifier and the user's id | The display name and the user name, which customers can change, and could then take another customer's rules or tokens |
| What about the machine's own ports? | A server per node, with the ports that the panel states for Wings and SFTP, and SSH | Nothing: the first listed server closes every other port of its address, and the panel would lose its nodes. |
| Two servers want one port | The first keeps it, and the command says so | Refusing the whole edit, which would let one conflict keep every new customer out |

The fields and the paging were checked against the panel's source, releases 1 and 2.
