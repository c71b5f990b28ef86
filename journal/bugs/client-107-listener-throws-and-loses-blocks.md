# client-107: a listener that threw lost blocks for good

**Found by** a model tester.

**How it showed.** A program with `Delivery::at_once` threw from `on_block`. After a restart three blocks never came.

**Cause.** The exception dropped the batch's other calls, but its memory was still saved.

**Fix.** The memory stays in the batch only if all calls have returned.

**Tests.** `ReporterTest.BlocksDoNotCountAsDeliveredIfAListenerThatHearsAtOnceThrows`.
