//! The members of a cluster as an operator lists them. Every node derives the same map from the same list.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use meshvm_protocol::{ClusterId, ClusterMap, Member};
use twox_hash::XxHash3_64;

#[derive(Args)]
#[command(next_help_heading = "Cluster")]
pub(super) struct MembershipArguments {
    /// All members, this node included; a range such as a:7400-7403 stands for one member per port
    #[arg(long, group = "members", value_delimiter = ',', value_name = "HOST:PORT[,...]")]
    peers: Vec<String>,
    /// All members, one per line: HOST:PORT[-PORT] [FAILURE_DOMAIN]; the failure domain defaults to the host
    #[arg(long, group = "members", value_name = "FILE")]
    #[allow(rustdoc::broken_intra_doc_links, reason = "the brackets are help text")]
    members_file: Option<PathBuf>,
    /// The initial number of data shards; `meshvm cluster reshard` changes the count later [default: 4 per node]
    #[arg(long, requires = "members", value_name = "N")]
    shards: Option<u32>,
    /// Tells this cluster from another one with the same members
    #[arg(long, requires = "members", value_name = "NAME")]
    cluster_name: Option<String>,
}

impl MembershipArguments {
    /// Returns `None` if no members were given.
    pub(super) fn build_map(&self) -> Result<Option<ClusterMap>> {
        let members = match &self.members_file {
            Some(path) => parse_members(fs_err::read_to_string(path)?.trim_start_matches('\u{feff}').lines())
                .with_context(|| path.display().to_string())?,
            None if self.peers.is_empty() => return Ok(None),
            None => parse_members(self.peers.iter().map(String::as_str)).context("--peers")?,
        };
        let mut map = ClusterMap::new(ClusterId::default(), members, self.shards)?;
        let identity = serde_json::to_vec(&(&self.cluster_name, &map.members, map.data_shard_count()))?;
        map.cluster_id = ClusterId(XxHash3_64::oneshot(&identity));
        Ok(Some(map))
    }
}

fn parse_members<'a>(entries: impl Iterator<Item = &'a str>) -> Result<Vec<Member>> {
    let mut members = Vec::new();
    for (entry_number, entry) in (1..).zip(entries) {
        let describe = || format!("entry {entry_number} is {entry:?}, expected HOST:PORT[-PORT] [FAILURE_DOMAIN]");
        members.extend(parse_entry(entry).with_context(describe)?);
    }
    Ok(members)
}

pub(super) fn parse_entry(entry: &str) -> Result<Vec<Member>> {
    let mut fields = entry.split_whitespace().take_while(|field| !field.starts_with('#'));
    let Some(address) = fields.next() else { return Ok(Vec::new()) };
    let (host, ports) = address.rsplit_once(':').context("the port is missing")?;
    let failure_domain = fields.next().unwrap_or(host);
    ensure!(fields.next().is_none(), "there are more than two fields");
    ensure!(!host.is_empty() && !host.contains([',', '/']), "{host:?} is not a host");
    let (first_port, last_port) = ports.split_once('-').unwrap_or((ports, ports));
    let (first_port, last_port): (u16, u16) = (first_port.parse()?, last_port.parse()?);
    ensure!((1..=last_port).contains(&first_port), "{ports} is not a port or an ascending range of ports");
    let build_member = |port| Member { address: format!("{host}:{port}"), failure_domain: failure_domain.to_owned() };
    Ok((first_port..=last_port).map(build_member).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_comments_and_failure_domains_are_parsed() {
        let members = parse_members("# hosts\r\n\r\na:1-2\r\n  [::1]:3\teast # spare\r\n".lines()).unwrap();
        let members: Vec<_> = members.iter().map(|member| (&*member.address, &*member.failure_domain)).collect();
        assert_eq!(members, [("a:1", "a"), ("a:2", "a"), ("[::1]:3", "east")]);
    }

    #[test]
    fn malformed_entries_are_refused_with_their_number() {
        for entry in ["a", ":1", "a:0", "a:70000", "a:3-2", "a:1 east west", "a:1,b:2", "http://a:1"] {
            let error = parse_members(["a:1", entry].into_iter()).unwrap_err();
            assert!(error.to_string().starts_with("entry 2"), "{error}");
        }
    }

    #[test]
    fn the_cluster_id_depends_on_the_members_and_not_on_their_spelling() {
        let build_id = |peers: &str, shards| {
            let peers = peers.split(',').map(str::to_owned).collect();
            let arguments = MembershipArguments { peers, members_file: None, shards, cluster_name: None };
            arguments.build_map().unwrap().unwrap().cluster_id
        };
        assert_eq!(build_id("a:1-3", None), build_id("a:1, a:2, a:3", None));
        assert_ne!(build_id("a:1-3", None), build_id("a:2,a:1,a:3", None));
        assert_ne!(build_id("a:1-3", None), build_id("a:1-3", Some(5)));
    }
}
