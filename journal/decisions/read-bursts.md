# Bursts of single reads

To be completed with the measurements.
