# The fleet after release 0.5

## The questions for a cluster

1. Where does the time of 3,000 warm small pushes go after the fixes that followed release 0.5, and after the changes for speed? One machine holds 1,000 pushers, which then compete with the servers for its cores.
2. Do 3,000 watchers recover from an outage, a restore and an empty disk within their targets? A login storm and a fill behind 100 commits a second need the whole fleet.

The smallest cluster for both is that of [three-thousand-labs.md](three-thousand-labs.md): two servers and 15 clients, with 8 cores each.

**Stated before the first run:** a round is void only if a machine was lost, or the machines' releases were more than 0.5 s apart. A round in which a host takes 10% or more of a server's CPU time is reported with that share.
A server whose host takes 10% or more in most rounds of a run is replaced before the next run.
