//! A cluster without stops.

use meshvm_protocol::{ClusterId, ClusterMap, JobNumber, Member, NodeId};
use meshvm_sim::{FaultKind, Target};

use crate::{build_fault, build_scenario, check_scenarios, get_time};

#[test]
fn an_idle_cluster_sends_a_third_of_the_heartbeats_and_elects_no_leader() {
    let run_idle = |duration_ms| {
        let mut scenario = build_scenario(1, []);
        let mut last_program = scenario.jobs[0].batches[0].1[0].clone();
        last_program.id = "last".into();
        scenario.jobs[0].batches.push((get_time(duration_ms), vec![last_program]));
        check_scenarios([scenario], &["consensus"])
    };
    let (short, long) = (run_idle(10_000), run_idle(25_000));
    // In 15 s, each of 4 nodes sends 50 heartbeats to each of 3 peers instead of 150.
    let added_count = long["consensus"] - short["consensus"];
    assert!((500..900).contains(&added_count), "{added_count} consensus messages");
    assert_eq!(long["leaderships_gained"], 5);
}

#[test]
fn a_leader_without_stops_is_replaced_when_it_is_paused() {
    let pause = build_fault(5000, Target::Node(NodeId(2)), FaultKind::Pause, 700);
    let counters = check_scenarios([build_scenario(1, [pause])], &[]);
    assert!(counters["leaderships_gained"] > 5, "{counters:?}");
}

#[test]
fn idle_nodes_store_their_deletions_however_little_log_those_take() {
    let count_checkpoints = |seed, later_count: usize| {
        let mut scenario = build_scenario(1, []);
        scenario.seed = seed;
        // Links and inputs reach the store before their programs finish.
        scenario.config.checkpoint_log_bytes = 50_000;
        let mut programs = vec![scenario.jobs[0].batches[0].1[0].clone(); 300 + later_count];
        programs.iter_mut().enumerate().for_each(|(index, program)| program.id = format!("copy{index}"));
        let mut last_programs = programs.split_off(300);
        // The client polls the homes of the later programs from the start. With one home, all runs begin identically.
        let members = (0..scenario.node_count)
            .map(|index| Member { address: index.to_string(), failure_domain: index.to_string() });
        let map = ClusterMap::new(ClusterId(1), members.collect(), Some(scenario.data_shard_count)).unwrap();
        let locate_home = |id: &str| map.locate_program(JobNumber(1), id);
        let ids = (300..).map(|index| format!("copy{index}")).filter(|id| locate_home(id) == locate_home("copy300"));
        last_programs.iter_mut().zip(ids).for_each(|(program, id)| program.id = id);
        scenario.jobs[0].batches[0].1 = programs;
        // One program per 20 s leaves a node idle.
        let batches = (1..).zip(last_programs).map(|(index, program)| (get_time(20_000 * index), vec![program]));
        scenario.jobs[0].batches.extend(batches);
        check_scenarios([scenario], &[])["checkpoints_written"]
    };
    let idle_counts = Vec::from_iter((1..=5).map(|seed| {
        let [before_timeout, after_timeout, later] = [1, 2, 4].map(|later_count| count_checkpoints(seed, later_count));
        assert!((before_timeout..=before_timeout + 4).contains(&after_timeout), "{before_timeout}, {after_timeout}");
        assert_eq!(later, after_timeout);
        after_timeout - before_timeout
    }));
    // A node has nothing to store if its log happens to cause a checkpoint just after the last deletions.
    assert!(idle_counts.iter().filter(|&&count| count >= 2).count() >= 3, "{idle_counts:?}");
}
