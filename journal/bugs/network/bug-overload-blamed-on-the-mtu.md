# Overload was blamed on the MTU

**An overloaded peer passes for [a path that drops large packets](bug-mesh-never-found-a-narrow-path.md).** We found no harm but a misleading warning, which now names both causes.

**How it showed.** In a fault run on a host with a load of 560, 22 validators lost most links for 200 s, and logged that warning 306 times. We suspected that the small packets kept the links down.

**The trial.** Five validators of seven were paused for 1 to 7 s at a time, for 90 s. They logged it eight times. All links were back 0.1 s after the pauses had ended,
and the next 30 s had 38 blocks with every vote. We did not repeat the load of 560.

**Why the guess stays.** A caller whose peer's large packets are dropped sees only silence, as from a paused peer. Smaller segments are its only test, and a wrong guess costs segments of 1,200 bytes for 1,448.
