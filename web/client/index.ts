export { ClientSession } from "./client_session.js";
export * from "./types.js";
