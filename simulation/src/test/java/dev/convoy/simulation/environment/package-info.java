/**
 * The injected environment: clock, timers, threads, random sources and disk delays.
 *
 * <p>{@link dev.convoy.simulation.environment.Agent} links the JDK's, the libraries' and Convoy's
 * calls to {@link dev.convoy.simulation.environment.Hooks} while their classes load. This package
 * is on the boot class path of that JVM, so it may use only the JDK.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Every thread of the simulated code is a virtual thread, and only the thread that calls
 *       {@code Scheduler.run} carries them. No field of this package needs a lock.
 *   <li>The next thread, every random number and the clock depend only on the seed.
 *   <li>A static initializer runs once for each JVM, not for each seed. So it draws from no seeded
 *       source, is never preempted, and the threads that it starts never run.
 *   <li>Each thread belongs to the {@link dev.convoy.simulation.environment.SimulatedProcess} that
 *       created it. The threads of a killed process never run again, not even their finally blocks.
 * </ul>
 */
package dev.convoy.simulation.environment;
