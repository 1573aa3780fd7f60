"""Planted bugs in rolling upgrades."""

from . import Bug, Edit, plant

VERSIONS = "membership/versions.rs"


def plant_in_client(old: str, new: str) -> Bug:
    return Bug((Edit("admin/upgrade.rs", old, new, crate="meshvm-client"),))


BUGS = {
    "upgrade-without-check": plant_in_client("require_no_problems(problems, has_begun)?;", "drop(problems);"),
    "upgrade-without-first-phase": plant(
        VERSIONS,
        "context.disk.log.0.borrow_mut().raise_format_version(version)?; Ok(Response::Done)",
        "Ok(Response::Done)",
    ),
    "upgrade-ignores-joins": Bug(
        (Edit("membership/authority.rs", "|| last_node != map.last_node", "|| { _ = last_node; false }"),),
        test_name="activation_has_no_effect_after_a_join",
    ),
    "message-version-ignored": plant("membership/mod.rs", "} adopt_version(version, context)", "} Ok(())"),
    "old-release-continues": plant(
        VERSIONS, "check_installed_version(version, context.config.installed_version)?;", ""
    ),
    "empty-disk-keeps-format-version": plant(
        VERSIONS, "context.disk.log.0.borrow_mut().raise_format_version(version)?; LogRecord::", "LogRecord::"
    ),
    "cluster-version-not-logged": Bug(
        (Edit(VERSIONS, "LogRecord::ClusterVersion(version).append_to(&context.disk.log, Default::default());", ""),),
        test_name="node_keeps_a_version_that_only_a_message_has_named",
    ),
    "installed-version-sent": plant(
        "node/mod.rs",
        "message.cluster_version = self.context.cluster_version;",
        "message.cluster_version = self.context.config.installed_version;",
    ),
}
