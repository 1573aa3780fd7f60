# B572: during a deletion, a call said that its job did not exist

- **Found by:** the simulator with the production client, in about 1 of 200 seeds.
- **Symptom:** A call failed with "there is no job", although that id can never be used again.
- **Cause:** The deletion removed the job's definition between the read of the job's record and the read of the definition.
- **Fix:** If the definition is missing, the client reads the record again, and reports the deletion.
- **Test:** The job rounds of the simulator repeat a call during a deletion.
