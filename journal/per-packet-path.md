# The per-packet path

## Problem

Real routers deliver one packet at a time. There AF_XDP reached 1.6 times the peer dropping and 1.0 times forwarding, against a
target of 2.

## A fair testbed

On veth the sender's core also runs the next hop's receive path: once per packet under AF_XDP, and once per batch under the peer.

| Next hop's NAPI thread | Result |
|---|---|
| On another core, woken by each packet | Its ring of 256 overflows, and the sender pays for the wake-ups |
| On the measured core in real time, with its CPU time left out | Wrong: the peer "forwarded" 2.1 Mpps per core and dropped 0.5. Apparently the scheduler charges the time between a wake-up and the switch to the woken thread. |
| **On a core of its own, polling every 20 µs** | Chosen. Up to 2% may overflow its ring. |

This is unfavourable to AF_XDP in one way: the next hop's core frees the buffers and so shares the socket's cache lines, and
`skb_set_owner_w` alone takes 10% of the measured core. A card completes on the sending core.

## Options

`experiments/af_xdp_options.patch`, on an idle machine. Mpps per core; three alternating runs. The peer had only 130,000 sessions.

| Variant | Drop | Forward |
|---|---|---|
| The peer | 0.80, 0.74, 0.75 | 0.56, 0.54, 0.53 |
| **AF_XDP, ring of 32,768** | 1.02, 0.99, 0.99 | 0.65, 0.48, 0.65 |
| Ring of 2,048 | 0.99, 0.90, 1.00 | 0.50, 0.60, 0.49 |
| Busy polling | 1.00, 0.97, 0.90 | 0.55, 0.54, 0.67 |
| Forwarding from the received frame | 1.00, 0.96, 0.92 | 0.65, 0.57, 0.50 |

No variant is outside the range of the others. The deep ring was expected to cost cache misses and does not, so it stays: it
covers a stall of 32 ms, where the earlier 8,192 covered 8. Forwarding in place can save at most 4%, the share of the whole
sender in the profile, and would tie a frame to two rings of different workers.

Earlier prototypes, measured on 1fad856:

| Prototype | Gain | Why not |
|---|---|---|
| `experiments/session_filter.bpf.c`: hits are forwarded by the XDP program | 2.27 times the peer forwarding, 1.63 dropping | An upper bound, without expiry or caps. It would be a second copy of the logic that the promises rest on. |
| `experiments/vector_front_end.patch`: AVX-512 parsing, AES cookies, Bloom filters | 0.77 to 1.09 times the filter | No gain |

## UDP sockets became slower

Sockets had fallen from 0.79 to 0.59 of the peer since 1fad856, but the testbed had changed too. In one testbed the regression is
smaller, and real. Mpps per core on a busy machine; medians of six alternating runs, whose ranges overlap:

| Build | Drop | Forward | Decision |
|---|---|---|---|
| 1fad856 | 0.46 | 0.194 | |
| 27e3dcb | 0.38 | 0.163 | |
| Without `SO_REUSEPORT` | 0.41 | 0.176 | Done for a single worker. The old node paid this too; only the old benchmark did not. |
| Without receive timestamps | 0.41 | 0.164 | Kept: work stealing and shedding need the age. `SIOCGSTAMPNS` once per read might save a part. |
| With one source port instead of 64 | 0.40 | 0.185 | Kept: the next hop needs them to spread flows. A read of 64 packets becomes about 40 system calls. |

The last row cannot affect dropping, so its 0.40 shows the noise.

## The limit

| Share of the measured core | Drop | Forward |
|---|---|---|
| veth's receive thread: two copies and two frees per packet | 80% | 43% |
| The kernel's send path: one socket buffer per packet | 1% | 48% |
| The filter | 19% | 9% |

A filter that cost nothing would gain 1.23 and 1.10 times. The rest is the copy mode on veth, which a zero-copy driver does not
have. Zero-copy mode and live XDP frames are refused on these machines, so that could not be measured.

## The frames' cache footprint

While dropping, `page_frag_free` took a sixth of the core. Its atomic instruction is the first after the copy into the AF_XDP frame, so it waits for that frame's cache misses. The fill
ring is first in, first out, so all 37,000 frames take turns. A core's speed varied by 1.5 times between runs, so the last two rows switched variants every 30 ms within one run.

| Variant | Result | Decision |
|---|---|---|
| Only 1,600 frames | `page_frag_free` falls from 650 to 770 samples to 130 to 390, about a tenth of the core | No: it covers a stall of 1.6 ms instead of 32 |
| Unaligned frames at a stride of 2,240 bytes, to use all cache sets | The same samples | No |
| `XDP_MAX_TX_SKB_BUDGET` of 2,048 and a large send buffer | Forwarding takes 2,178, 2,008 and 1,372 ns, against 2,082, 2,182 and 1,955 | No: within the noise |
| The worker prefetches the next 512 frames of the fill ring | Dropping: 1,193 to 1,095, 1,045 to 987, 826 to 825 ns. Forwarding: no change. | No: it can help only if the worker shares its core with the driver |
| It reads them instead | Dropping: 1,107, 1,045 and 806 ns | No |

No headroom of the receiver avoids veth's first copy: that depends on the sender's socket buffer.

So the AF_XDP code is unchanged. `bench/run --only per-packet`, with cases of 0.8 s, on six cores of a busy EPYC of family 26 with 0.2 to 0.4% steal time. Median (worst) of three alternating rounds:

| Build | The peer, Mpps: drop; forward | AF_XDP, Mpps | Over the peer: drop | Forward | The bare loop over the peer |
|---|---|---|---|---|---|
| 767ebc28 | 0.54; 0.36 | 0.96; 0.48 | 1.89 (1.61) | 1.37 (1.34) | 2.05; 1.41 |
| b0215d32 | 0.50; 0.32 | 0.87; 0.48 | 1.74 (1.56) | 1.50 (1.38) | 2.07; 1.39 |
| The same again | 0.51; 0.33 | 0.98; 0.51 | 2.18 (1.62) | 1.55 (1.47) | 1.97; 1.87 |

The rise from 1.2 is the machine's and not the code's: the earlier build has it too, and the peer is a quarter slower here than on the idle machine, probably because its table misses the
shared cache. The filter is within the noise of the bare loop. With 5 million sessions, the kernel takes 92% of the core, both dropping and forwarding.
