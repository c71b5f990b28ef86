# neighbour-43: one node's loss slowed the blocks that its volunteer carried

**Found by** a model tester. Rank 2.

**How it showed.** A node lost its large datagrams for 16 s. Afterwards each block of a pool on one-way paths took 16 to 18 s through that node's volunteer.

**Cause.** The loss cut the serving port's rate to a 64th. That was meant to bind only replies to networks that had lost data. But the rations for
carried datagrams were parts of the lowered rate, and those datagrams were charged at it.

**Fix.** They are rationed and charged by the cap. The relay's own requests fit an upload to a slow line. The blocks took 0.07 s.

**Test.** `tests/cases/lossy_node_slows_carried_blocks.py`.
