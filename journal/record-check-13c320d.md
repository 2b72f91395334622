# Record check of 13c320d

The [campaign and checker](record-check-361811b.md) of a model tester (tallies) ran unchanged, with seed 90417, on 4 cores.
Each figure gives violations and samples. Only limit 2 and the known issue of packets mirrored to a failed tracker showed.
The checker counts the drops of [tallies-3](bugs/tallies-3-stalled-replication-thread.md) under limit 2.

```
B1   held   session_forwarded 0/678011
B3   held   expired_session_stays_expired 0/609, half_open_dropped 0/41698, budget_kept 0/2688
B6   held   import_survives_mtu_fault_and_crash(tallies-1) 0/6, session_forwarded 0/678011, join_established 0/5372
B7   held   import_survives_mtu_fault_and_crash(tallies-1) 0/6, session_forwarded 0/678011, imported_sessions_kept 0/42, session_in_final_table 0/82263
B8   held   session_forwarded 0/678011, ready_is_current 0/8560
B9   held   no_refused_or_mixed_rules 0/65566, packet_version_monotonic 0/26580, status_version_monotonic 0/5538, one_change_per_version 0/1626, one_content_per_version 0/4087
B10  held   bad_push_refused 0/90, no_refused_or_mixed_rules 0/65566, read_matches_changes 0/3808
B11  held   export_exact 0/119, imported_sessions_kept 0/42, session_in_final_table 0/82263
B12  held   history_end 0/4083, idle_session_forwarded 0/32284
B13  held   abandoned_session_expired 0/146, expired_session_stays_expired 0/609, join_established 0/5372
C1   held   session_forwarded 0/678011
C2   held   idle_session_forwarded 0/32284
C3   held   abandoned_session_expired 0/146
C4   held   ready_is_current 0/8560
C5   held   join_established 0/5372, other_filters_stay_ready 0/47, recovers_within_5_seconds 0/44
C6   held   recovers_within_5_seconds 0/44
C9   held   idle_session_forwarded 0/32284
C14  held   other_filters_stay_ready 0/47
R1   held   packet_version_monotonic 0/26580, status_version_monotonic 0/5538, one_change_per_version 0/1626, one_content_per_version 0/4087
R2   held   read_matches_changes 0/3808, unchanged_reply_justified 0/45, versions_follow_real_time 0/1626, edit_works_after_faults 0/42
R3   held   bad_push_refused 0/90
R4   held   blocked_dropped 0/34717
R6   held   blocked_dropped 0/34717
R8   held   ready_filter_runs_confirmed_version 0/20241, ready_status_has_confirmed_version 0/8560, read_is_current 0/3808
R9   held   read_is_current 0/3808, rollback_restores_policy 0/127, rule_history_names_author 0/19221
R10  held   compare_and_swap 0/128, refusal_justified 0/267, read_matches_changes 0/3808, unchanged_reply_justified 0/45, versions_follow_real_time 0/1626
R13  held   bad_push_refused 0/90, unchanged_reply_justified 0/45, versions_follow_real_time 0/1626
R14  held   packet_version_monotonic 0/26580, status_version_monotonic 0/5538
R17  held   bad_push_refused 0/90, refusal_justified 0/267, unknown_change_applies_once_and_in_order 0/96
R18  held   edit_works_after_faults 0/42
F1   held   handshake_forwarded 0/24626
F2   held   half_open_dropped 0/41698
F4   held   budget_kept 0/2688
F6   held   provisional_forwarded 0/37585
N1   held   unchanged_and_not_duplicated 0/7
N3   held   failure_detected 0/84
N9   held   stalled_worker_detected 0/1
N10  held   drain_moves_routers 0/2
A1   held   documented_status 0/21443, refusal_justified 0/267, read_matches_changes 0/3808
A3   held   equal_versions_equal_digests 0/11055
A4   held   documented_status 0/21443
A8   held   history_has_session 0/19069, history_last_packet 0/2828, history_live 0/10359, history_one_row 0/18572, history_start 0/18572, history_end 0/4083
A9   held   import_count 0/208, export_exact 0/119, import_survives_mtu_fault_and_crash(tallies-1) 0/6, idle_session_forwarded 0/32284, imported_sessions_kept 0/42, session_in_final_table 0/82263
A11  held   log_is_json 0/22214
A14  held   export_exact 0/119
O5   held   stop_exits_with_0 0/32
O7   held   drain_moves_routers 0/2
known-issue BROKEN history_last_packet_at_crashed_node 0/9, join_mirrored_to_failed_tracker_established 29/100
limit-2 BROKEN cut_off_filter_has_new_sessions 263/263
node_crashed held   node_crashed 0/61
request_id held   repetition_has_same_version 0/192
not sampled: B2 B4 B5 B14 C7 C8 C10 C11 C12 C13 C15 C16 C17 C18 C19 R5 R7 R11 R12 R15 R16 F3 F5 F7 F8 F9 F10 F11 F12 F13 F14 F15 F16 F17 F18 F19 F20 F21 F22 F23 N2 N4 N5 N6 N7 N8 A2 A5 A6 A7 A10 A12 A13 A15 A16 O1 O2 O3 O4 O6 O8 O9 O10 O11 O12 O13 O14 O15 O16 O17 O18 O19 S1 S2 S3 S4 S5 S6 S7 L1 L2 L3 L4 L5 L6 L7 L8 L9 L10 L11 L12 L13
```

On the same build, two upgrades from release 0.1.0 and their rollbacks lost no packet, session or edit, and all 11 `held` cases passed.
