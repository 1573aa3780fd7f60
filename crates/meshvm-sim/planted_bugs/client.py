"""Planted bugs in the workflows of the client. Each has existed, and was found without the simulator."""

from . import Bug, Edit


def plant_in_client(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new, "meshvm-client"),))


BUGS = {
    "call-returns-a-replaced-result-during-a-deletion": plant_in_client(
        "jobs/call.rs", "if !retries.is_empty() {", "if false {"
    ),
    "trace-reports-a-replaced-result-during-a-deletion": plant_in_client(
        "jobs/trace.rs", "self.refuse_new_deletion(&job).await?;", ""
    ),
    "profile-omits-the-programs-of-a-deleted-job": Bug(
        (
            Edit("jobs/profile.rs", "self.refuse_new_deletion(&job).await?;", "", "meshvm-client"),
            Edit("jobs/profile.rs", "self.refuse_new_deletion(job).await;", "Ok(());", "meshvm-client"),
        )
    ),
}
