# 3,000 labs on separate machines

## The question

Do two servers of 8 cores meet F1, F2 and F4 with 3,000 real clients, and does a server's power loss at the peak lose anything?

One machine with 32 cores cannot say. It holds 1,000 pushers, whose agents, pushes and `sshd` processes then compete with the servers for its cores.
At 1,500 it cannot create further threads. A warm small push costs a client about 20 ms of CPU time, so 3,000 of them need 60 core-seconds. The smallest
cluster that keeps this below half a second has the two servers, and 15 clients of 8 cores with 200 labs each.
