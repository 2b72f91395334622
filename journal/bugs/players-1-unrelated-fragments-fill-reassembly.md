# Forged fragments filled a server's reassembly memory (open for first fragments)

**Found by:** a model tester (players). For later fragments it was a regression of the fix of [K27](K27-profile-mistakes.md); 1fad856 dropped them all.

**Symptom:** Unknown addresses sent 1,000 later fragments per second, without first ones. After 4 to 5 s, a Linux server lost every fragmented
datagram of its sessions, although the filters forwarded them.

**Cause:** Such fragments got a sixteenth of the budget, 312 per second. Linux keeps each for 30 s (IPv6: 60 s) in 4 MiB, which holds about
1,680 of them, and then refuses every new datagram.

**Fix:** `UnrelatedFragmentLimiter` also holds them to 10 per second and server address, after a burst of 300. A first fragment that passes
returns the tokens of its address, so the reordered fragments of real clients do not count. In the tester's case no flow loses a datagram, and the
server holds 441 fragments of each IP version.

**Cost:** 2.5 MiB per filter. The fix caused [fragments-1](fragments-1-later-fragments-at-another-filter.md), [-2](fragments-2-first-datagram-under-a-flood.md) and
[-4](fragments-4-second-burst-after-a-push.md), and left [-3](fragments-3-amplification-fills-reassembly.md).

**Test:** `Fragments.WithoutAFirstFragmentCannotFillTheReassemblyMemory` failed before the fix. `OfManyNewClientsPassBeforeTheirFirstFragment` guards
the refund. `OfANewClientPassInAnyOrderAndUnderAFloodFromTheRetransmissionOn` required the 2,617 forged fragments that cause the bug, and now requires
380; its check of the sixteenth moved to `WithoutAFirstFragmentGetASixteenthOfTheBudget`.

**Still open:** A forged first fragment at an open port is admitted as a new flow, also in 1fad856, and later fragments of its address then get the whole
budget. That should fill the same memory; only the filter's part was run. `KnownFragmentIssues.ForgedFirstFragmentsCannotFillTheReassemblyMemory` is
expected to fail.

**Attempt:** An admitted first fragment takes a token of the limiter, and a later fragment returns it (`experiments/open_fragment_bugs.patch`). In a unit
test of 63 s, each forged source sends two first fragments, 1,000 per second in all, and 60 clients make two attempts with fragments in order:

| Limited first fragments | Forged ones that pass | First attempts that pass | Second attempts |
|---|---|---|---|
| None, as now | 63,000 | 60 | 60 |
| An address's first | 32,430 | 1 | 60 |
| All | 930 | 0 | 30 |

The first variant still fills the memory. With the second, 40 forged packets per second already refuse 75 of the 120 attempts, and a forged later fragment
would return the token. Both fail `OfManyNewClientsPassBeforeTheirFirstFragment`, which has no flood. A fix must hold fragments back until their datagram is
complete, and filters buffer no packets.
