"""Planted bugs in the refusal and the expiry of calls."""

from . import Bug, Edit

REFUSAL_TEST = "every_home_refuses_new_calls_while_one_waits_for_a_lock"
EXPIRY_TEST = "queued_call_expires_on_time_after_a_restart_and_a_started_one_does_not"


def plant_for_test(path: str, old: str, new: str, test_name: str) -> Bug:
    return Bug((Edit(path, old, new),), test_name=test_name)


BUGS = {
    "zombie-refuses-a-call": plant_for_test(
        "leader/jobs/launches.rs",
        "Failure::Confirmed(RequestError::JobOverloaded)",
        "Failure::Immediate(RequestError::JobOverloaded)",
        "cut_off_leader_refuses_no_call",
    ),
    "lock-wait-refuses-no-call": plant_for_test(
        "leader/messages.rs", "announce_delay(job, services, context)", "drop((job, announce_delay))", REFUSAL_TEST
    ),
    "start-deadline-lost-in-failover": plant_for_test(
        "leader/jobs/launcher.rs",
        "home_job.queued_serials.iter().cloned(), shard)?;",
        "[], shard)?;",
        EXPIRY_TEST,
    ),
}
