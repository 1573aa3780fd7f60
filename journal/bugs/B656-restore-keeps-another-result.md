# B656: a restore succeeded although the cluster kept another result

The comparison with a backup accepted every abandoned job. After an earlier backup had made a running program `unknown`, the restore of a
later one exited with 0, and the program stayed `unknown` instead of getting that backup's result.

The comparison now also reads the results of abandoned jobs, and refuses a backup that has another result for one of their ids, as it does
for other jobs. Test: `backup_is_refused_if_an_abandoned_job_has_another_result_of_its_program`.
