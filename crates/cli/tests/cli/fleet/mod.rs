//! Clusters of real processes, brought up as an operator would, and kept busy through faults.

mod auto;
mod backups;
mod catalogue;
mod creation;
mod damage;
mod faults;
mod grow;
mod growth;
mod manual;
mod membership;
mod recreation;
mod regions;
mod reruns;
mod rig;
mod seats;
mod seeds;
mod slips;
mod status;
mod unsettled;
mod zones;
