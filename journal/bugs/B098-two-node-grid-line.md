# B98: a cut link in a grid line of two nodes stalled hops

- **Found by:** the independent check of client histories; the project had excluded lasting cuts from its seeds.
- **Symptom:** Programs had no result while the status was healthy.
- **Cause:** Detours came only from the line toward the destination.
- **Fix:** Any other member follows as a candidate. It sends directly to the destination, because the grid would lead back
  to the cut link.
- **Test:** `hops_leave_a_grid_line_of_two_nodes_whose_link_stays_cut`. `every_cut_link_has_a_detour_in_every_grid` routes
  every pair past every cut up to 23 nodes, and past one link of every line up to 4,000.
- **Cost:** Two more connections for each detour.
