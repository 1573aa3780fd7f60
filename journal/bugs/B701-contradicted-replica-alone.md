# B701: `cluster recover` refuses a shard whose leader reports a loss

- **Symptom:** Unrestricted seed 312. The status asked for `cluster recover`, which kept answering "its replicas report no loss".
- **Cause:** Two disks went back, and the shard reused a lost epoch, because the simulator's Unix time stands still ([B33](B033-result-of-a-lost-launch.md)). It committed its verdict.
  The two later disks were then put back, with other entries at the same indexes and epoch. So only one replica had the verdict, and the other two seemed able to elect a leader.
- **Fix:** A replica with the verdict and the latest entry shows the loss by itself.
- **Test:** `one_contradicted_replica_shows_the_loss_unless_another_has_a_later_entry`.
