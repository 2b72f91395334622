# routing-2: behind FRR, a diversion competes with the router's own BGP route (partly open)

**Found by:** a model tester (routing).

**Symptom:** (a) The diversion of a /24 that the router had learned by eBGP withdrew it from the transit. (b) That of an originated /24 was never applied.
(c) With a learned route, the diversion stays in table 100 after its withdrawal.

**Cause:** FRR selects one best path per prefix, for the kernel and for every neighbour, and diversions are in that RIB.

**Fix:** `list_diversion_routes` announces a prefix as parts that are longer than any route of the Internet, up to 256 of them. That ends all three for /17 to /24 and /41 to /48.

**Open:** A BGP route of the router for exactly an announced part still competes: a /32 or /128, a /25 or longer, or a half of a prefix shorter than /17 or /41. The whole fix is a RIB of
their own for diversions, such as a VRF; it was not tried.

**Test:** `test_frr_passes_the_largest_rules_and_diverts_a_prefix_that_it_originates`, `DiversionRoutes.*`. Expected to fail: `test_frr_ends_the_diversion_of_an_address_that_it_learns_by_bgp`.

**Cost:** Up to 256 routes per diverted prefix.
