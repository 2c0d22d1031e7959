# Shared connections and bare acknowledgements

To be completed with the measurements.
